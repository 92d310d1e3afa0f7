#!/usr/bin/env bash
# An example of fence.node_command: cuts the power of the EC2 instance that has a private address.
# 'tern gone' runs it as: ec2-node.sh CLUSTER HOST PORT. UNTESTED on AWS; see docs/operating/lost-region.md.
#
# It must exit with 0 only once that machine has stopped, with no clean shutdown.
set -euo pipefail

cluster=$1 host=$2

for AWS_REGION in us-east-1 us-west-2 eu-central-1; do
  export AWS_REGION
  # A region that is out of reach must not keep a node of another from being found.
  found=$(aws ec2 describe-instances --output text --query 'Reservations[].Instances[].InstanceId' \
    --filters "Name=tag:tern-cluster,Values=$cluster" "Name=private-ip-address,Values=$host") || continue
  if [[ -n $found ]]; then
    aws ec2 stop-instances --force --skip-os-shutdown --no-hibernate --instance-ids "$found" >/dev/null
    aws ec2 wait instance-stopped --instance-ids "$found"
    exit 0
  fi
done

# A mistyped tag, or the wrong account, must not pass for a machine that is off.
echo "$0: no instance that is tagged tern-cluster=$cluster has the address $host" >&2
exit 1
