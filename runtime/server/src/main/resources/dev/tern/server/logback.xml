<configuration>
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
  <appender name="stdout" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <!-- A loop must never wait for a slow disk or a full pipe. Past the queue, lines are dropped. -->
  <appender name="queued" class="ch.qos.logback.classic.AsyncAppender">
    <queueSize>8192</queueSize>
    <neverBlock>true</neverBlock>
    <appender-ref ref="stdout"/>
  </appender>
  <!-- JRaft warns of each failed heartbeat. The store reports what matters in its own words. -->
  <logger name="com.alipay.sofa" level="ERROR"/>
  <logger name="io.netty" level="WARN"/>
  <!-- It warns of each client that gave up during its handshake, as thousands do in a crowd. -->
  <logger name="io.netty.handler.ssl.SslHandler" level="ERROR"/>
  <root level="${tern.log:-INFO}">
    <appender-ref ref="queued"/>
  </root>
</configuration>
