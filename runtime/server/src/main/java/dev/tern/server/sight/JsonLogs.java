package dev.tern.server.sight;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import dev.tern.server.config.NodeConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Switches the process's log to one JSON object a line, each of which names its node. */
public final class JsonLogs {
  private JsonLogs() {}

  /** A logback configuration of the operator's own, which has no such appender, is left alone. */
  public static void start(NodeConfig config) {
    if (LoggerFactory.getILoggerFactory() instanceof LoggerContext logs
        && logs.getLogger(Logger.ROOT_LOGGER_NAME).getAppender("queued")
            instanceof AsyncAppender queued
        && queued.getAppender("stdout") instanceof OutputStreamAppender<ILoggingEvent> stdout) {
      logs.putProperty("cluster", config.cluster());
      logs.putProperty("region", config.region());
      logs.putProperty("node", config.name());
      JsonEncoder encoder = new JsonEncoder();
      encoder.setContext(logs);
      encoder.setWithFormattedMessage(true);
      encoder.setWithMessage(false);
      encoder.setWithArguments(false);
      encoder.setWithSequenceNumber(false);
      encoder.setWithNanoseconds(false);
      encoder.start();
      stdout.setEncoder(encoder);
    }
  }
}
