#!/usr/bin/env bash
# Builds the Java client with Debian's jars, lints it, and tests it on real clusters.
# "check.sh benchmark interactive|one-shot RATE SECONDS" runs PaymentBenchmark instead.
# HANDOFFDB names the server binary, which is otherwise built. docs/java.md lists the packages.
set -euo pipefail
cd "$(dirname "$0")"

build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
mkdir "$build_directory"/{generated,classes}

if [[ -z ${HANDOFFDB:-} ]]; then
	export HANDOFFDB=$build_directory/handoffdb
	go build -o "$HANDOFFDB" ../../cmd/handoffdb
fi

jars=(/usr/share/java/{grpc-{api,context,core,netty,protobuf,protobuf-lite,stub},protobuf,guava,gson,perfmark-api}.jar
	/usr/share/java/netty-{buffer,codec,codec-http,codec-http2,common,handler,handler-proxy,resolver,tcnative,transport}.jar
	/usr/share/java/{geronimo-annotation-1.3-spec,jsr305,error-prone-annotations,apiguardian-api,opentest4j,picocli}.jar
	/usr/share/java/junit-{jupiter-{api,engine},platform-{commons,console,engine,launcher,reporting}}.jar
	/usr/share/java/opentest4j-reporting-{events,schema}.jar)
CLASSPATH=$build_directory/classes$(printf ':%s' "${jars[@]}")
export CLASSPATH

protoc --proto_path=../../api/gateway --plugin="protoc-gen-grpc-java=$(command -v grpc_java_plugin)" \
	--java_out="$build_directory/generated" --grpc-java_out="$build_directory/generated" gateway.proto
shopt -s globstar
javac --release 17 -d "$build_directory/classes" "$build_directory"/generated/**/*.java
# The manifests of Debian's jars name optional jars, whose absence the category "path" reports.
javac --release 17 -Xlint:all,-path -Xdoclint:all,-missing -Werror -d "$build_directory/classes" src/**/*.java

# Netty loads its TLS library under another name than Debian's.
cp /usr/lib/*/jni/libnetty-tcnative.so "$build_directory/libnetty_tcnative.so"
java=(java "-Djava.library.path=$build_directory" "-Djava.io.tmpdir=$build_directory")

if [[ ${1:-} == benchmark ]]; then
	"${java[@]}" com.handoffdb.client.PaymentBenchmark "${@:2}"
else
	checkstyle -c checkstyle.xml src
	"${java[@]}" org.junit.platform.console.ConsoleLauncher --disable-banner --disable-ansi-colors \
		--fail-if-no-tests --select-package com.handoffdb
fi
