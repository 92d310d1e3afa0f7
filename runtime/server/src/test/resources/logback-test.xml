<configuration>
  <appender name="stdout" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="com.alipay.sofa" level="ERROR"/>
  <root level="${tern.log:-WARN}">
    <appender-ref ref="stdout"/>
  </root>
</configuration>
