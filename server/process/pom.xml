<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
    <modelVersion>4.0.0</modelVersion>
    <parent>
        <groupId>braid</groupId>
        <artifactId>braid-parent</artifactId>
        <version>0.7.1</version>
        <relativePath>../../pom.xml</relativePath>
    </parent>
    <artifactId>braid-server</artifactId>
    <description>One node as a process: its configuration file, its start and its frontends.</description>

    <dependencies>
        <dependency>
            <groupId>braid</groupId>
            <artifactId>braid-controller</artifactId>
            <version>${project.version}</version>
        </dependency>
        <dependency>
            <groupId>braid</groupId>
            <artifactId>braid-runtime</artifactId>
            <version>${project.version}</version>
        </dependency>
        <dependency>
            <groupId>braid</groupId>
            <artifactId>braid-client</artifactId>
            <version>${project.version}</version>
        </dependency>
        <!-- BoringSSL, which Netty prefers to the JDK's TLS wherever it loads. -->
        <dependency>
            <groupId>io.netty</groupId>
            <artifactId>netty-tcnative-boringssl-static</artifactId>
            <classifier>linux-x86_64</classifier>
            <exclusions>
                <exclusion>
                    <groupId>io.netty</groupId>
                    <artifactId>netty-tcnative-boringssl-static</artifactId>
                </exclusion>
            </exclusions>
        </dependency>
        <dependency>
            <groupId>org.slf4j</groupId>
            <artifactId>slf4j-simple</artifactId>
        </dependency>
    </dependencies>
</project>
