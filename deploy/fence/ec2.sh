#!/usr/bin/env bash
# An example of fence.command: stops every EC2 instance that is tagged as a node of one region.
# 'tern lose' runs it as: ec2.sh CLUSTER REGION. UNTESTED on AWS; see docs/operating/lost-region.md.
#
# It must exit with 0 only once none of the region's nodes runs, and be harmless to repeat.
set -euo pipefail

cluster=$1 region=$2

case $region in
  virginia) export AWS_REGION=us-east-1 ;;
  oregon) export AWS_REGION=us-west-2 ;;
  frankfurt) export AWS_REGION=eu-central-1 ;;
  *)
    echo "$0: add the AWS region of $region" >&2
    exit 1
    ;;
esac

instances() {
  aws ec2 describe-instances --output text --query 'Reservations[].Instances[].InstanceId' \
    --filters "Name=tag:tern-cluster,Values=$cluster" "Name=tag:tern-region,Values=$region" "$@"
}

# A mistyped tag, or the wrong account, must not pass for a region that is off.
all=$(instances)
if [[ -z $all ]]; then
  echo "$0: no instance is tagged tern-cluster=$cluster and tern-region=$region" >&2
  exit 1
fi

# One that starts during the wait can take over the others' right to confirm, so look again.
while true; do
  running=$(instances Name=instance-state-name,Values=pending,running,stopping,shutting-down)
  if [[ -z $running ]]; then exit 0; fi
  # Never hibernate them: a node that wakes with its memory would go on confirming.
  # shellcheck disable=SC2086 # Instance ids have no spaces.
  aws ec2 stop-instances --force --no-hibernate --instance-ids $running >/dev/null
  # shellcheck disable=SC2086
  aws ec2 wait instance-stopped --instance-ids $running
done
