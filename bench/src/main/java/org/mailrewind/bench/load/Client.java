package org.mailrewind.bench.load;

import java.io.Closeable;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.EmailGenerator;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.incident.MailKind;
import org.mailrewind.bench.report.LatencyRecorder;
import org.mailrewind.bench.session.CommandRunner;
import org.mailrewind.bench.session.MailService;
import org.mailrewind.bench.session.MailboxSession;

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
        long previousCount = runner.getCommandCount();
        runner.schedule(dueNanos);
        act();
        return runner.getCommandCount() - previousCount;
    }

    abstract void act() throws IOException;

    /** Delivers one email per action. */
    public static final class Delivery extends Client {
        private final Sender sender;

        public Delivery(Context context, SplittableRandom random) {
            super(context, random);
            sender = new Sender(context.service.openDelivery(runner), context.emails);
        }

        @Override
        void act() throws IOException {
            sender.deliver(context.mailboxes.apply(random), MailKind.sample(random));
        }

        @Override
        public void close() throws IOException {
            sender.close();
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
        void act() throws IOException {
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
        }

        @Override
        public void close() throws IOException {
            session.close();
        }
    }
}
