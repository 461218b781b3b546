"""Applies the rule of Amazon S3 for a bucket with a default Object Lock retention: each upload needs a checksum."""
from cluster import run_scenario
from s3_server import Handler, start_s3_server


class ObjectLockHandler(Handler):
    def handle_request(self):
        has_checksum = any(name.lower().startswith(("content-md5", "x-amz-checksum-", "x-amz-trailer")) for name in self.headers)
        if self.command != "PUT" or has_checksum:
            return super().handle_request()
        self.read_body()
        self.send_reply(400, "<Error><Code>InvalidRequest</Code><Message>Object Lock requires a checksum header</Message></Error>")


def check_object_lock(cluster):
    destination = start_s3_server(ObjectLockHandler)
    cluster.create_cluster(1, [])
    result = cluster.run_command("backup", "archive", "start", destination)
    if result.returncode != 0:
        return f"the archive has not started: {' '.join(result.stderr.split())}"


run_scenario(check_object_lock)
