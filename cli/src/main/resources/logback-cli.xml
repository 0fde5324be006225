<!-- Client commands report failures themselves. -Drangeview.log.level=info shows the driver's log. -->
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <root level="${rangeview.log.level:-off}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
