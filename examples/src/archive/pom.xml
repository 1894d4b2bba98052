<?xml version="1.0" encoding="UTF-8"?>
<!-- With a local cluster up: mvn -q compile exec:java -Dexec.args=127.0.0.1:7402 -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>rent-a-bike</artifactId>
  <version>1</version>
  <properties>
    <maven.compiler.source>17</maven.compiler.source>
    <maven.compiler.target>17</maven.compiler.target>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <exec.mainClass>dev.meander.examples.RentABike</exec.mainClass>
    <exec.cleanupDaemonThreads>false</exec.cleanupDaemonThreads>
  </properties>
  <repositories>
    <repository>
      <id>meander</id>
      <url>${project.baseUri}../maven</url>
    </repository>
  </repositories>
  <dependencies>
    <dependency>
      <groupId>dev.meander</groupId>
      <artifactId>meander-client</artifactId>
      <version>@VERSION@</version>
    </dependency>
  </dependencies>
</project>
