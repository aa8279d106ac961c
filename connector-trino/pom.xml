<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.livemirror</groupId>
    <artifactId>livemirror</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>livemirror-connector-trino</artifactId>
  <description>The Trino plugin. It runs inside Trino, never in a node.</description>
  <properties>
    <trino.version>483</trino.version>
  </properties>
  <dependencyManagement>
    <dependencies>
      <dependency>
        <!-- The version that Trino has. -->
        <groupId>com.fasterxml.jackson</groupId>
        <artifactId>jackson-bom</artifactId>
        <version>2.22.1</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
    </dependencies>
  </dependencyManagement>
  <dependencies>
    <dependency>
      <!-- A worker deserializes handles with code that it generates in the plugin's class loader, and that calls Blackbird. -->
      <groupId>com.fasterxml.jackson.module</groupId>
      <artifactId>jackson-module-blackbird</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>io.livemirror</groupId>
      <artifactId>livemirror-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
    </dependency>
    <dependency>
      <groupId>io.trino</groupId>
      <artifactId>trino-spi</artifactId>
      <version>${trino.version}</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- The tests end before the optimizing compiler's work on Trino would pay off. -->
          <argLine>@${maven.multiModuleProjectDirectory}/bin/jvm.options --add-modules=jdk.incubator.vector -Xmx3g -XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=256m</argLine>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <outputDirectory>${project.build.directory}/plugin/livemirror</outputDirectory>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <id>copy-plugin-libraries</id>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <!-- The plugin does not use core's compression libraries. TestTrino loads the same list. -->
              <includeArtifactIds>livemirror-core,postgresql,jackson-core,jackson-databind,jackson-module-blackbird</includeArtifactIds>
              <outputDirectory>${project.build.directory}/plugin/livemirror</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
  <profiles>
    <!-- A build with -Dmaven.test.skip does not download the Trino server. -->
    <profile>
      <id>trino-tests</id>
      <activation>
        <property>
          <name>!maven.test.skip</name>
        </property>
      </activation>
      <dependencies>
        <dependency>
          <groupId>io.trino</groupId>
          <artifactId>trino-testing</artifactId>
          <version>${trino.version}</version>
          <scope>test</scope>
          <!-- Cloud storage and Docker clients, which the tests do not use. -->
          <exclusions>
            <exclusion>
              <groupId>io.trino</groupId>
              <artifactId>trino-exchange-filesystem</artifactId>
            </exclusion>
            <exclusion>
              <groupId>io.trino</groupId>
              <artifactId>trino-testing-containers</artifactId>
            </exclusion>
          </exclusions>
        </dependency>
        <dependency>
          <groupId>io.livemirror</groupId>
          <artifactId>livemirror-workload</artifactId>
          <version>${project.version}</version>
          <scope>test</scope>
          <exclusions>
            <exclusion>
              <!-- Trino brings its own SLF4J provider. -->
              <groupId>ch.qos.logback</groupId>
              <artifactId>logback-classic</artifactId>
            </exclusion>
          </exclusions>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
</project>
