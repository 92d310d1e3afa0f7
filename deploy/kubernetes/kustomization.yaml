# One region in three zones. docs/operating/kubernetes.md says how to use it, and what was checked.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tern
resources: [region.yaml, zone-a, zone-b, zone-c]
images:
  - { name: game, newTag: "1" }
replicas:
  - { name: virginia-a, count: 1 }
  - { name: virginia-b, count: 1 }
  - { name: virginia-c, count: 1 }
configMapGenerator:
  - name: virginia
    files: [node.toml]
    # Running nodes then read a change of store.seeds, and need no restart.
    options: { disableNameSuffixHash: true }
