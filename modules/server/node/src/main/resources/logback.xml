<!-- To change this, copy it and set -Dlogback.configurationFile. For one run, set TERCET_LOG or TERCET_LIBRARY_LOG. -->
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <filter class="dev.tercet.node.RepeatedErrors"/>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level %-16logger{0} %msg%n%ex{20}</pattern>
    </encoder>
  </appender>

  <logger name="dev.tercet" level="${TERCET_LOG:-INFO}"/>
  <logger name="dev.tercet.platform.Milestone" level="${TERCET_MILESTONE_LOG:-OFF}"/>

  <!-- TERCET_LIBRARY_LOG=INFO shows what the libraries say, including errors that are hidden below; the gain was not
       measured. It is off because they repeat themselves at every fault, so set it only while you trace a problem in
       storage or the network. No journal entry covers it; see docs/deployment.md. -->
  <logger name="org.apache.zookeeper" level="${TERCET_LIBRARY_LOG:-ERROR}"/>

  <!-- These log a stack trace for every lost connection. Tercet says once what that means for the cluster. -->
  <logger name="org.apache.curator" level="${TERCET_LIBRARY_LOG:-OFF}"/>
  <logger name="org.apache.bookkeeper" level="${TERCET_LIBRARY_LOG:-OFF}"/>
  <logger name="org.apache.bookkeeper.bookie" level="${TERCET_LIBRARY_LOG:-ERROR}"/>
  <!-- It reports every first start as an error. -->
  <logger name="org.apache.bookkeeper.bookie.Journal" level="${TERCET_LIBRARY_LOG:-OFF}"/>
  <!-- These repeat a failed flush every few seconds, and report it when a bookie's two ways of stopping meet. -->
  <logger name="org.apache.bookkeeper.bookie.SyncThread" level="${TERCET_LIBRARY_LOG:-OFF}"/>
  <logger name="org.apache.bookkeeper.bookie.BookieImpl" level="${TERCET_LIBRARY_LOG:-OFF}"/>
  <logger name="org.apache.bookkeeper.bookie.BookieThread" level="${TERCET_LIBRARY_LOG:-OFF}"/>
  <logger name="io.netty" level="${TERCET_LIBRARY_LOG:-ERROR}"/>
  <logger name="org.eclipse.jetty" level="${TERCET_LIBRARY_LOG:-ERROR}"/>

  <root level="${TERCET_LIBRARY_LOG:-WARN}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
