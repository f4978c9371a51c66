<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
    <modelVersion>4.0.0</modelVersion>
    <parent>
        <groupId>braid</groupId>
        <artifactId>braid-parent</artifactId>
        <version>0.7.1</version>
        <relativePath>../../pom.xml</relativePath>
    </parent>
    <artifactId>braid-simulation</artifactId>
    <description>Whole clusters under seeded faults.</description>

    <dependencies>
        <dependency>
            <groupId>braid</groupId>
            <artifactId>braid-http</artifactId>
            <version>${project.version}</version>
        </dependency>
        <dependency>
            <groupId>braid</groupId>
            <artifactId>braid-kafka</artifactId>
            <version>${project.version}</version>
        </dependency>
        <dependency>
            <groupId>braid</groupId>
            <artifactId>braid-testing</artifactId>
            <version>${project.version}</version>
        </dependency>
    </dependencies>
</project>
