<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.mailrewind</groupId>
    <artifactId>mailrewind</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>mailrewind-replay</artifactId>
  <description>Rewind, replay, diff and notice. No I/O.</description>
  <dependencies>
    <dependency>
      <groupId>org.mailrewind</groupId>
      <artifactId>mailrewind-model</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.eclipse.angus</groupId>
      <artifactId>angus-mail</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
