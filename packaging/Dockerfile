# From the repository's root:  make deb && docker build -f packaging/Dockerfile -t metalog:0.6.0 .
FROM debian:12-slim
COPY build/metalog_*.deb /tmp/
# The test fails if the package was built without micromamba, and so lacks S3.
RUN apt-get update \
 && apt-get install -y --no-install-recommends systemd-standalone-sysusers /tmp/metalog_*.deb \
 && test -e /usr/lib/metalog/libmetalog_s3.so \
 && rm -rf /tmp/*.deb /var/lib/apt/lists/*
USER 10001:10001
ENTRYPOINT ["metalog"]
