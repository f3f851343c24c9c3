# docker build --build-arg VERSION=v1.2.3 --tag tailrace:v1.2.3 .
FROM golang:1.26.12 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION=development
RUN scripts/build-static "$VERSION" /tailrace && scripts/build-static "$VERSION" /tailrace-proxy tailrace-proxy && mkdir /data

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /tailrace /tailrace-proxy /
COPY --from=build --chown=65532:65532 /data /data
USER 65532:65532
WORKDIR /data
ENV TAILRACE_DATA_DIR=/data
EXPOSE 2379 2380 2381
ENTRYPOINT ["/tailrace"]
CMD ["serve"]
