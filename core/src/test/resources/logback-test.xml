<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%level %logger{0}: %msg%n%ex{5}</pattern>
    </encoder>
  </appender>
  <!-- The driver warns of every failure that a test causes on purpose. -->
  <logger name="com.datastax.oss.driver" level="ERROR"/>
  <root level="WARN">
    <appender-ref ref="console"/>
  </root>
</configuration>
