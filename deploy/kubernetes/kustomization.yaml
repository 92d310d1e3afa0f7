# UNTESTED on a Kubernetes cluster; see docs/operating/deploying.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tern
resources:
  - region.yaml
configMapGenerator:
  - name: virginia
    files:
      - node.toml
