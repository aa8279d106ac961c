<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSXXX, UTC} %-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="io.livemirror" level="${LIVEMIRROR_LOG_LEVEL:-INFO}"/>
  <logger name="org.apache.kafka" level="OFF"/> <!-- It logs each retry. system.sources has the cause. -->
  <logger name="org.apache.parquet" level="ERROR"/> <!-- It warns about valid files. A failure is an exception. -->
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
