#!/usr/bin/env bash
# An example of fence.command: stops every EC2 instance that is tagged as a node of one region, or of a whole cluster.
# 'tern lose' and 'tern promote' run it as: ec2.sh CLUSTER REGION. 'tern restore --fence-old-cluster' first runs it as: ec2.sh CLUSTER.
# UNTESTED on AWS; see docs/operating/lost-region.md.
#
# It must exit with 0 only once none of those nodes runs, and be harmless to repeat.
set -euo pipefail

cluster=$1 region=${2-}
tags=("Name=tag:tern-cluster,Values=$cluster")

if [[ $# -eq 1 ]]; then
  # A region may have joined since any list was written, so ask which places the account has.
  places=$(AWS_REGION=${AWS_REGION:-us-east-1} aws ec2 describe-regions --output text --query 'Regions[].RegionName')
else
  tags+=("Name=tag:tern-region,Values=$region")
  case $region in
    virginia) places=us-east-1 ;;
    oregon) places=us-west-2 ;;
    frankfurt) places=eu-central-1 ;;
    *)
      echo "$0: add the AWS region of $region" >&2
      exit 1
      ;;
  esac
fi

instances() {
  aws ec2 describe-instances --output text --query 'Reservations[].Instances[].InstanceId' --filters "${tags[@]}" "$@"
}

# A place that does not answer ends the script, since a node may run there.
found=
for AWS_REGION in $places; do
  export AWS_REGION
  all=$(instances)
  found+=$all
  # One that starts during the wait can take over the others' right to confirm, so look again.
  while [[ -n $all ]]; do
    running=$(instances Name=instance-state-name,Values=pending,running,stopping,shutting-down)
    if [[ -z $running ]]; then break; fi
    # Never hibernate them: a node that wakes with its memory would go on confirming.
    # shellcheck disable=SC2086 # Instance ids have no spaces.
    aws ec2 stop-instances --force --no-hibernate --instance-ids $running >/dev/null
    # shellcheck disable=SC2086
    aws ec2 wait instance-stopped --instance-ids $running
  done
done

# A mistyped tag, or the wrong account, must not pass for machines that are off.
if [[ -z $found ]]; then
  echo "$0: no instance is tagged tern-cluster=$cluster${region:+ and tern-region=$region}" >&2
  exit 1
fi
