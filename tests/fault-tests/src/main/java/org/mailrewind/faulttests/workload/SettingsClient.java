package org.mailrewind.faulttests.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.FolderList;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.SettingAccess;
import org.mailrewind.faulttests.history.Write;

/** The only client of one mailbox. It changes the subscriptions, password, quota and alias, and tests them. */
final class SettingsClient {
    private static final String OVER_QUOTA = "over quota";
    private static final String HAS_ALIAS = "has alias";
    private static final String PASSWORD_PREFIX = "password ";

    private final MailboxHistory history;
    private final AdminClient admin;
    private final Random random;
    private final List<String> subscriptionNames = new ArrayList<>(List.of("subscription0"));
    private String password = AdminClient.INITIAL_PASSWORD;
    private String previousPassword = "never-valid";
    private int passwordCounter;
    private int deliveryCounter;
    private boolean hasAlias;
    private boolean hasMessage;

    SettingsClient(MailboxHistory history, AdminClient admin, Random random) {
        this.history = history;
        this.admin = admin;
        this.random = random;
        recordWrite(PASSWORD_PREFIX + password, true, Interval.endNow(System.nanoTime()), Outcome.ACKNOWLEDGED);
    }

    void performAction(Frontend frontend) {
        switch (random.nextInt(10)) {
            case 0 -> changePassword("changed" + ++passwordCounter);
            case 1 -> changeQuota();
            case 2 -> changeSubscription(frontend);
            case 3 -> readSubscriptions(frontend, previousPassword);
            case 4, 5 -> readSubscriptions(frontend, password);
            case 6 -> toggleAlias();
            default -> deliverEmail(frontend, random.nextBoolean());
        }
    }

    /** Sets the password that the final read uses. */
    void restorePassword() {
        if (!password.equals(AdminClient.INITIAL_PASSWORD)) {
            changePassword(AdminClient.INITIAL_PASSWORD);
        }
    }

    private void changePassword(String newPassword) {
        Interval interval = updateMailbox(Map.of("password", AdminClient.hashPassword(newPassword)));
        recordWrite(PASSWORD_PREFIX + password, false, interval, Outcome.ACKNOWLEDGED);
        recordWrite(PASSWORD_PREFIX + newPassword, true, interval, Outcome.ACKNOWLEDGED);
        previousPassword = password;
        password = newPassword;
    }

    /** Only a mailbox with a message exceeds a quota of one byte. */
    private void changeQuota() {
        boolean limited = hasMessage && random.nextBoolean();
        recordWrite(OVER_QUOTA, limited, updateMailbox(Map.of("quota_bytes", limited ? 1 : 0)), Outcome.ACKNOWLEDGED);
    }

    private Interval updateMailbox(Map<String, ?> body) {
        return sendChange(() -> admin.patch("/mailboxes/" + history.address(), body));
    }

    private void toggleAlias() {
        hasAlias = !hasAlias;
        String path = "/aliases/" + getAlias();
        Interval interval =
                sendChange(() -> hasAlias ? admin.put(path, Map.of("mailbox", history.address())) : admin.delete(path));
        recordWrite(HAS_ALIAS, hasAlias, interval, Outcome.ACKNOWLEDGED);
    }

    private String getAlias() {
        return "alias-" + history.address();
    }

    private Interval sendChange(Supplier<JsonNode> request) {
        long startNanos = System.nanoTime();
        JsonNode response = request.get();
        if (response.has("code")) {
            throw new ViolationException(
                    Promise.REFUSALS_ARE_RETRYABLE, "a change of " + history.address() + " got " + response);
        }
        return Interval.endNow(startNanos);
    }

    private void deliverEmail(Frontend frontend, boolean toAlias) {
        TestEmail email = TestEmail.generate("delivered" + ++deliveryCounter, EmailKind.STABLE, random);
        long startNanos = System.nanoTime();
        Attempt attempt = SmtpClient.send(frontend, true, toAlias ? getAlias() : history.address(), email);
        Interval interval = Interval.endNow(startNanos);
        if (toAlias && attempt.reply().startsWith("550 5.1.1")) {
            recordRead(HAS_ALIAS, false, interval);
            return;
        }
        history.attempts().add(attempt);
        history.addEmail(
                email.subject(),
                email.kind(),
                TestEmail.computeChecksum(email.body()),
                new Write(Write.Verb.CREATE, "LMTP", interval, attempt.outcome(), attempt.reply()));
        boolean accepted = attempt.outcome() == Outcome.ACKNOWLEDGED;
        hasMessage |= accepted;
        if (accepted || attempt.reply().startsWith("452 4.2.2")) {
            recordRead(OVER_QUOTA, !accepted, interval);
            if (toAlias) {
                recordRead(HAS_ALIAS, true, interval);
            }
        }
    }

    /** After a write that is not acknowledged, and after some others, the name keeps its state. */
    private void changeSubscription(Frontend frontend) {
        String name = subscriptionNames.getLast();
        boolean subscribe = random.nextBoolean();
        try (ImapClient session = openSession(frontend, password)) {
            Attempt attempt = session.executeWrite((subscribe ? "SUBSCRIBE " : "UNSUBSCRIBE ") + name);
            history.attempts().add(attempt);
            recordWrite(name, subscribe, attempt.interval(), attempt.outcome());
            if (attempt.outcome() != Outcome.ACKNOWLEDGED || random.nextInt(4) == 0) {
                subscriptionNames.add("subscription" + subscriptionNames.size());
            }
        } catch (IOException _) {
            // The login failed, so nothing was sent.
        }
    }

    private void readSubscriptions(Frontend frontend, String loginPassword) {
        try (ImapClient session = openSession(frontend, loginPassword)) {
            FolderList list = session.listNames("LSUB");
            subscriptionNames.forEach(name -> recordRead(name, list.names().contains(name), list.interval()));
        } catch (IOException _) {
            // A failed read says nothing about the subscriptions.
        }
    }

    /** Logs in, and records whether the server accepted or rejected {@code loginPassword}. */
    private ImapClient openSession(Frontend frontend, String loginPassword) throws IOException {
        long startNanos = System.nanoTime();
        try {
            ImapClient session = new ImapClient(frontend, history.address(), loginPassword, null);
            recordRead(PASSWORD_PREFIX + loginPassword, true, Interval.endNow(startNanos));
            return session;
        } catch (ImapClient.RefusalException e) {
            if (String.valueOf(e.getMessage()).contains("[AUTHENTICATIONFAILED]")) {
                recordRead(PASSWORD_PREFIX + loginPassword, false, Interval.endNow(startNanos));
            }
            throw e;
        }
    }

    private void recordWrite(String name, boolean value, Interval interval, Outcome outcome) {
        history.settingAccesses().add(new SettingAccess(name, true, value, interval, outcome));
    }

    private void recordRead(String name, boolean value, Interval interval) {
        history.settingAccesses().add(new SettingAccess(name, false, value, interval, Outcome.ACKNOWLEDGED));
    }
}
