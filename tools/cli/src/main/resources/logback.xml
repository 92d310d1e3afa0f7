<!-- For the commands themselves, whose standard output is for people. A node names its own file. -->
<configuration>
  <appender name="errors" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%level %logger{0}: %message%n</pattern>
    </encoder>
  </appender>
  <root level="${tern.log:-WARN}">
    <appender-ref ref="errors"/>
  </root>
</configuration>
