<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.livemirror</groupId>
    <artifactId>livemirror</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>livemirror-workload</artifactId>
  <description>Generator, oracle, benchmark and history checker</description>
  <dependencies>
    <dependency>
      <groupId>io.livemirror</groupId>
      <artifactId>livemirror-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.livemirror</groupId>
      <artifactId>livemirror-connector-postgres</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.livemirror</groupId>
      <artifactId>livemirror-connector-mysql</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
    </dependency>
    <dependency>
      <!-- The compiler needs the annotations on pgjdbc's interfaces. -->
      <groupId>org.checkerframework</groupId>
      <artifactId>checker-qual</artifactId>
      <version>3.55.1</version>
    </dependency>
    <dependency>
      <groupId>org.duckdb</groupId>
      <artifactId>duckdb_jdbc</artifactId>
    </dependency>
    <dependency>
      <groupId>io.trino.tpch</groupId>
      <artifactId>tpch</artifactId>
    </dependency>
  </dependencies>
</project>
