<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
    <modelVersion>4.0.0</modelVersion>
    <parent>
        <groupId>braid</groupId>
        <artifactId>braid-parent</artifactId>
        <version>0.7.1</version>
    </parent>
    <artifactId>braid-examples</artifactId>
    <description>Tested programs to copy from.</description>

    <dependencies>
        <dependency>
            <groupId>braid</groupId>
            <artifactId>braid-client</artifactId>
            <version>${project.version}</version>
        </dependency>
        <dependency>
            <groupId>org.postgresql</groupId>
            <artifactId>postgresql</artifactId>
            <scope>runtime</scope>
        </dependency>
        <dependency>
            <groupId>braid</groupId>
            <artifactId>braid-local</artifactId>
            <version>${project.version}</version>
            <scope>test</scope>
        </dependency>
        <dependency>
            <groupId>braid</groupId>
            <artifactId>braid-postgres-server</artifactId>
            <version>${project.version}</version>
            <scope>test</scope>
        </dependency>
        <dependency>
            <groupId>braid</groupId>
            <artifactId>braid-failures</artifactId>
            <version>${project.version}</version>
            <scope>test</scope>
        </dependency>
        <dependency>
            <groupId>braid</groupId>
            <artifactId>braid-connector</artifactId>
            <version>${project.version}</version>
            <scope>test</scope>
        </dependency>
    </dependencies>
</project>
