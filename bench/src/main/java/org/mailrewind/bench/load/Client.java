package org.mailrewind.bench.load;

import java.io.Closeable;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.EmailGenerator;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.report.LatencyRecorder;
import org.mailrewind.bench.session.CommandRunner;
import org.mailrewind.bench.session.ImapSession;
import org.mailrewind.bench.session.MailService;
import org.mailrewind.bench.session.MailboxSession;
import org.mailrewind.bench.session.ProtocolService;

/** One connection that performs one action at a time. Not thread-safe. */
public abstract sealed class Client implements Closeable {
    /**
     * What the clients of one kind of traffic share.
     *
     * @param mailboxes chooses the mailbox of a delivery or a login
     */
    public record Context(
            MailService service,
            EmailGenerator emails,
            Function<SplittableRandom, MailboxRecord> mailboxes,
            LatencyRecorder recorder) {}

    final Context context;
    final SplittableRandom random;
    final CommandRunner runner;

    private Client(Context context, SplittableRandom random) {
        this.context = context;
        this.random = random;
        this.runner = new CommandRunner(context.recorder);
    }

    /** Performs an action that was due at {@code dueNanos}, and returns its number of commands. */
    public final long runAction(long dueNanos) throws IOException {
        runner.schedule(dueNanos);
        return act();
    }

    abstract long act() throws IOException;

    /** Delivers one email per action. Each recipient counts as a command. */
    public static final class Delivery extends Client {
        private final Sender sender;
        private final int listPercent;

        public Delivery(Context context, SplittableRandom random) {
            this(context, random, 0);
        }

        /** Sends {@code listPercent} of its emails to several recipients. */
        Delivery(Context context, SplittableRandom random, int listPercent) {
            super(context, random);
            this.listPercent = listPercent;
            sender = new Sender(context.service.openDelivery(runner), context.emails);
        }

        @Override
        long act() throws IOException {
            Incident incident = context.emails.getIncident();
            if (listPercent > 0 && random.nextInt(100) < listPercent) {
                Transaction transaction = Transaction.sampleList(incident, context.mailboxes, random);
                sender.deliver(transaction);
                return transaction.recipients().size();
            }
            MailboxRecord mailbox = context.mailboxes.apply(random);
            sender.deliver(mailbox, incident.sampleKind(mailbox.index(), random));
            return 1;
        }

        @Override
        public void close() throws IOException {
            sender.close();
        }
    }

    /** The IMAP connection of a {@link ReadingUser}. */
    public static final class Reading extends Client {
        private final ImapSession session;
        private final ReadingUser user;

        public Reading(ProtocolService service, Context context, SplittableRandom random) {
            super(context, random);
            MailboxRecord mailbox = context.mailboxes.apply(random);
            session = service.openMailbox(context.emails.getIncident().getAddress(mailbox.index()), runner);
            user = new ReadingUser(mailbox, session, context.emails, random);
        }

        @Override
        long act() throws IOException {
            user.runCommand();
            return 1;
        }

        @Override
        public void close() throws IOException {
            session.close();
        }
    }

    /** A user's IMAP connection. A quarter of its actions only poll. */
    public static final class Imap extends Client {
        private final double reloginProbability;
        private MailboxSession session;
        private User user;

        /** After an action, with {@code reloginProbability}, another mailbox's connection replaces this one. */
        public Imap(Context context, SplittableRandom random, double reloginProbability) {
            super(context, random);
            this.reloginProbability = reloginProbability;
            openSession();
        }

        private void openSession() {
            MailboxRecord mailbox = context.mailboxes.apply(random);
            session = context.service.openMailbox(context.emails.getIncident().getAddress(mailbox.index()), runner);
            user = new User(mailbox, session, context.emails, random);
        }

        @Override
        long act() throws IOException {
            long previousCount = runner.getCommandCount();
            // Other connections deliver, and a cutover restores mail, so any folder may have news.
            Folder.EXISTING.forEach(user::announceMail);
            if (random.nextInt(4) == 0) {
                user.poll();
            } else if (!user.act() && runner.getCommandCount() == previousCount) {
                session.poll(Folder.INBOX);
            }
            if (random.nextDouble() < reloginProbability) {
                session.close();
                openSession();
            }
            return runner.getCommandCount() - previousCount;
        }

        @Override
        public void close() throws IOException {
            session.close();
        }
    }
}
