<configuration>
  <conversionRule conversionWord="virtual" class="dev.tercet.simulation.VirtualLog"/>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%virtual %-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <root level="OFF">
    <appender-ref ref="out"/>
  </root>
</configuration>
