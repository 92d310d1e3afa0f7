<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <!-- These tests break things on purpose. Run with -Dtern.log=INFO to watch. -->
  <root level="${tern.log:-OFF}">
    <appender-ref ref="out"/>
  </root>
</configuration>
