package org.mailrewind.server;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.time.temporal.ChronoUnit;
import java.util.function.Function;
import org.mailrewind.server.config.NodeConfiguration.LogSettings;
import org.slf4j.LoggerFactory;

/** Sends logs to standard error. Until a node applies its settings, only warnings and errors are written. */
public final class Logging extends ContextAwareBase implements Configurator {
    private static final int QUEUE_EVENTS = 8192;

    @Override
    public ExecutionStatus configure(LoggerContext loggers) {
        Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(Level.WARN);
        root.addAppender(createAppender(loggers, Logging::formatText));
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    /** Events pass through a bounded queue that drops them when full, so a stalled log never blocks mail. */
    static void applySettings(LogSettings settings, String nodeName) {
        LoggerContext loggers = (LoggerContext) LoggerFactory.getILoggerFactory();
        AsyncAppender queue = new AsyncAppender();
        queue.setContext(loggers);
        queue.setQueueSize(QUEUE_EVENTS);
        queue.setNeverBlock(true);
        queue.addAppender(createAppender(
                loggers,
                settings.format() == LogSettings.Format.TEXT
                        ? Logging::formatText
                        : event -> formatJson(event, nodeName)));
        queue.start();
        Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
        root.detachAndStopAllAppenders();
        root.addAppender(queue);
        Level level = Level.toLevel(settings.level().name());
        loggers.getLogger("org.mailrewind").setLevel(level);
        // Libraries describe every election step at INFO, and Netty dumps payloads at DEBUG.
        root.setLevel(level == Level.DEBUG ? Level.INFO : level == Level.ERROR ? Level.ERROR : Level.WARN);
        // JRaft warns on every attempt to reach a node that is down.
        loggers.getLogger("com.alipay.sofa.jraft").setLevel(level == Level.DEBUG ? Level.INFO : Level.ERROR);
    }

    /** Writes the queued events. Nothing is logged afterwards. */
    static void stopLogging() {
        ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
    }

    static String formatJson(ILoggingEvent event, String nodeName) {
        ObjectNode line = JsonNodeFactory.instance
                .objectNode()
                .put("time", event.getInstant().truncatedTo(ChronoUnit.MILLIS).toString())
                .put("level", event.getLevel().toString())
                .put("node", nodeName)
                .put("logger", event.getLoggerName())
                .put("thread", event.getThreadName())
                .put("message", event.getFormattedMessage());
        if (event.getKeyValuePairs() != null) {
            event.getKeyValuePairs().forEach(pair -> line.put(pair.key, String.valueOf(pair.value)));
        }
        if (event.getThrowableProxy() != null) {
            line.put("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
        }
        return line + "\n";
    }

    /** Control characters are replaced and traces are indented, so a client's text cannot forge a log line. */
    static String formatText(ILoggingEvent event) {
        StringBuilder message = new StringBuilder(String.valueOf(event.getFormattedMessage()));
        if (event.getKeyValuePairs() != null) {
            event.getKeyValuePairs().forEach(pair -> message.append(" " + pair.key + "=" + pair.value));
        }
        String logger = event.getLoggerName().substring(event.getLoggerName().lastIndexOf('.') + 1);
        String trace = event.getThrowableProxy() == null ? "" : ThrowableProxyUtil.asString(event.getThrowableProxy());
        return event.getInstant().truncatedTo(ChronoUnit.MILLIS) + " " + event.getLevel() + " [" + event.getThreadName()
                + "] "
                + logger + ": " + message.toString().replaceAll("\\p{Cc}", " ") + "\n"
                + trace.replaceAll("[\\p{Cc}&&[^\n\t]]", " ").indent(4);
    }

    private static Appender<ILoggingEvent> createAppender(
            LoggerContext loggers, Function<ILoggingEvent, String> formatter) {
        LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
        encoder.setCharset(StandardCharsets.UTF_8);
        encoder.setLayout(new LayoutBase<>() {
            @Override
            public String doLayout(ILoggingEvent event) {
                return formatter.apply(event);
            }
        });
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setContext(loggers);
        appender.setTarget("System.err");
        appender.setEncoder(encoder);
        appender.start();
        return appender;
    }
}
