#!/usr/bin/env bash
# Prints what a browser downloads of the built package. It needs brotli, and takes over a minute.
set -euo pipefail
cd "$(dirname "$0")/dist"
for compress in cat 'gzip -9 -c' 'brotli -q 5 -w 24 -c' 'brotli -q 11 -w 24 -c'; do
	bytes=$(for file in ./*.js skein.wasm; do $compress "$file"; done | wc -c)
	echo "$compress: $bytes bytes"
done
