<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.mailrewind</groupId>
    <artifactId>mailrewind</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>mailrewind-server</artifactId>
  <description>Node configuration and wiring.</description>
  <dependencies>
    <dependency>
      <groupId>org.mailrewind</groupId>
      <artifactId>mailrewind-shard</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.mailrewind</groupId>
      <artifactId>mailrewind-admin</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.mailrewind</groupId>
      <artifactId>mailrewind-smtp</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.mailrewind</groupId>
      <artifactId>mailrewind-imap</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
  </dependencies>
</project>
